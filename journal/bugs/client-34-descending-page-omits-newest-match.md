# client-34: a descending page omitted the newest match below its label

Fixed. An independent test by a model found it in about one of 20,000 replies during commits, without any fault.

**Cause.** `latest` was resolved with one label, and the reply took a later one. A reader that continued after `committed_position` never got the entries between them.

**Fix.** Both come from one snapshot. No cost.

**Test.** `filters::a_descending_page_starts_at_the_position_of_its_label`. It depends on a race, which each of four readers met within 270 commits.

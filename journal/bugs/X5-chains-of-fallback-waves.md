# X5: no test reached a second fallback wave

Fixed in the tests. Found by a model's reading of the commits since `920c0be`.

**Cause.** Since `e996be8` a slot is decided once its possible anchors agree, which ends the scripted and the random chains early.

**Test.** Two new tests build chains whose possible anchors disagree, and both pass.
`undecided_slots::a_later_fallback_anchor_decides_a_chain_above_gc_depth_after_a_power_loss` has three short and two fallback waves; the original had five fallback waves.
`short_wave_tests::the_third_fallback_wave_decides_…` has a commit delay of 29 rounds, where the random search once required over 24. That search still requires only 17.

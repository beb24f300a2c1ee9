"""Builds HEAD with edits that stand for a later release."""

import os
import pathlib
import re
import shutil
import subprocess
import tempfile

from cluster import BINARY_DIRECTORY, RAMPART, run_command

REPOSITORY = pathlib.Path(__file__).resolve().parent.parent
VERSION = int(re.findall(r"peer protocol (\d+)", run_command(RAMPART, "--version"))[0])
# The next version changes the certified state at each `day_end`, so the present program cannot follow it.
EDITS = {
    "crates/rampart-types/src/configuration/mod.rs": (
        f"MAX_PROTOCOL_VERSION: u32 = {VERSION};",
        f"MAX_PROTOCOL_VERSION: u32 = {VERSION + 1};",
    ),
    "crates/rampart-core/src/ledger/control/state.rs": (
        "EntryContent::Event { .. } => {}",
        f"""EntryContent::Event {{ .. }} => {{}}
        EntryContent::DayEnd(_) if self.get_configuration().protocol_version > {VERSION} => {{
            let state = self.make_mutable();
            state.last_request_change_day = Some(day);
            state.start_day(LogTime {{ position, day: day + 1 }})
        }}""",
    ),
}


def build_next_program(output_path: pathlib.Path, binary_name: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        archive = subprocess.check_output(["git", "archive", "HEAD"], cwd=REPOSITORY)
        subprocess.run(["tar", "x"], input=archive, cwd=directory, check=True)
        for name, (old_text, new_text) in EDITS.items():
            path = pathlib.Path(directory, name)
            assert path.read_text().count(old_text) == 1, f"{name} lacks {old_text}"
            path.write_text(path.read_text().replace(old_text, new_text))
        profile_name = BINARY_DIRECTORY.resolve().name
        command = ["cargo", "build", "--bin", binary_name, "--profile", profile_name.replace("debug", "dev")]
        subprocess.run(command, cwd=directory, env=os.environ | {"CARGO_TARGET_DIR": "target"}, check=True)
        shutil.copy(pathlib.Path(directory, "target", profile_name, binary_name), output_path)

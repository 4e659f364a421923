"""A Parquet export with a mistyped `--table` fails, and leaves the earlier file as it is (H15).

CONTROL=1 exports JSON Lines."""

from _setups import CONTROL, say
from rig import Rig, premise, verdict

rig = Rig("none", limit=90)
rig.init()
row = '{"table":"shipments","key":"S1","registers":{"status":"booked"}}\n'
rig.cli("import", "--memory=64MiB", "-", stdin=row, check=True)
file = rig.folder / "shipments.out"
export = "export", f"--format={'jsonl' if CONTROL else 'parquet'}", f"--to={file}"
premise(say(rig.cli(*export, "--table=shipments")).returncode == 0, "the table is exported")
good = file.read_bytes()
code = say(rig.cli(*export, "--table=shipment")).returncode
is_kept = file.read_bytes() == good
verdict(
    code == 0 or not is_kept,
    f"with no matching row it exits with {code}; the file is kept: {is_kept}",
)

"""Two short runs of the drill. A seed fixes the cluster, the victims and the faults."""

from pathlib import Path

from drill import Drill


def test_one_region_is_repaired_trimmed_backed_up_and_restored(tmp_path: Path) -> None:
    Drill(0, tmp_path).run([Drill.repair, Drill.retain, Drill.back_up])


def test_three_regions_replace_a_machine_and_their_shards(tmp_path: Path) -> None:
    Drill(1, tmp_path).run([Drill.replace, Drill.reshard, Drill.add_index])

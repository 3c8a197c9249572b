# One passing error made a backup unverified for good

**Found by** an independent reading of [the fix for old backups](old-mixed-backup-passes-check.md).

**How it showed.** One object could not be read as a run began. The run succeeded in all else, but left a sound backup of an archive with no checksum as unverified, which `restore` refuses.

**Cause.** Any error in opening the backup counted as "not verified".

**Fix.** A summary that says that it is verified is believed. Otherwise the shards are examined, and an error ends the run. A good result is written down before anything is added, so an interrupted run does not lose it either.

**Since then** that check has been [deleted](old-mixed-backup-passes-check.md#the-fix), and its test with it.

**Cost.** None.

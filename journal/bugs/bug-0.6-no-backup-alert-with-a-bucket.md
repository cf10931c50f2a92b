# The alert of a missing backup fired beside a bucket

- **Found by:** a model that tested operators' procedures.
- **How it showed:** `LanternpostNoBackup` fired while the backup kept up.
- **Cause:** Its gauge counted only followers.
- **Fix:** It counts a bucket too, and `backup_has_follower` serves the rule on a follower's lag.
- **Cost:** None.
- **Test:** Only the finder's script. It failed before, and holds now.

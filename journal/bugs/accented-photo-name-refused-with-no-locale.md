# With no locale, a photo with an accent in its name is refused

Status: open

**Found by** the script `service/accented-photo-name-refused-with-no-locale`, on release 0.4.0.

**How it shows.** Under cron or systemd, `append` calls such a file unreadable and writes no record. The message does not mention the locale.

**Cause.** With no locale, the JVM reads file names as ASCII.

**Test.** None in the repository.

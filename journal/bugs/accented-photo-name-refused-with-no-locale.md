# With no locale, a photo with an accent in its name is refused

**Found by** the script `service/accented-photo-name-refused-with-no-locale`, on release 0.4.0.

**How it shows.** Under cron or systemd, `append` calls such a file unreadable and writes no record. The message does not mention the locale.

**Cause.** With no locale, the JVM reads file names as ASCII.

**Fix.** On Linux the launcher sets `C.UTF-8`, unless the user's locale has another character set. That also covers a UTF-8 locale that SSH has passed on and the machine lacks. A better message alone would have left the closure unwritten.

**Test.** `launch/test/machines.test.mjs`.

**Cost.** The system's errors are in English, like the rest of each message.

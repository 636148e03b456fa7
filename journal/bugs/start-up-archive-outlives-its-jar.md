# A start-up archive outlived its jar

Status: fixed

**Found by** the script `start-up-archive-outlives-its-jar`.

**How it showed.** With another `muster.jar` in `lib`, the old classes went on running.

**Cause.** We trusted the JVM to compare the jar with the archive, and that of JDK 25.0.3 does not.

**Fix.** The build gives each archive its jar's time stamp, and the launcher passes over an archive that has another. A hash of the jar would be surer, but would add its reading to every command.

**Cost.** A copy that does not keep time stamps starts more slowly.

**Test.** `launch/test/build.test.mjs`.

# One exception ended a background job for good

**Found by** a review of the code of 0.4.0. No run showed it.

**How it would show.** A certificate is no longer renewed, phones keep old lists, or silent connections stay open, with no line in the log.

**Cause.** A `ScheduledExecutorService` stores a job's exception in a future that nobody reads, and cancels the job. Six jobs were started that way. `Rechecker` dropped its exceptions likewise,
and a thread of a unit's link could end without telling the unit that the link was gone.

**Fix.** `BackgroundJobs.repeat` logs a failure and runs the job again. A link whose thread fails is reported as closed, so the unit dials again.

**Test.** `BackgroundJobsTest`. `ArchitectureTest.everyRepeatedJobOutlivesItsExceptions` forbids any other way to repeat a job. The links' part has no test.

**Cost.** A job that always fails logs each time.

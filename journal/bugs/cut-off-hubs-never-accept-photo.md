# Hubs that cannot save never accept a photo

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** At two hubs that could not save, a unit at 128 kbit/s never got a photo of 700 kB accepted.

**Cause.** An earlier record was overdue for its save, so the unit changed hubs at least every 30 s, and began
the photo again.

**Fix.** A unit stays while a large batch is moving. So that a stream of photos cannot keep it at a hub that
saves nothing, that ends once two large batches are accepted there and unsaved. See also
`journal/progress-on-a-units-link.md`.

**Test.** `ThinLinkTest.hubsThatCannotSaveStillAcceptAPhoto`, and
`aStreamOfPhotosDoesNotKeepTheUnitAtAHubThatCannotSave` for the limit. The script exits with 0 after the fix.

**Cost.** At a hub that cannot save, a unit finishes up to two large records before it tries another.

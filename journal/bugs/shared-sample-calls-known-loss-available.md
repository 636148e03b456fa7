# A shared sample called a known loss available

**Found by** a tester's script, `shared-sample-calls-known-loss-available`. No release has it.

**How it showed.** With 16 equal samples under way, one that was asked after the hub had reported a damaged record said `available`.

**Cause.** The [fix for refused samples](samples-refused-as-busy.md) let a request join a survey that had begun, and had fixed its list of gaps.

**Fix.** Such requests share the next survey, which begins when one ends. The limit went from 16 to 20, since `SampleTimeTest` has always had 20 samples of one gap run together.

**Test.** `OpenSurveysTest`. **Cost.** They wait for up to one survey more.

# A quick CI

CI took 2,378 s on 32 cores, and used about four of them. The modules were tested in turn, with four JVMs each. Three Node suites, the benchmark's lint, the
package and the upgrades then followed one another, and the upgrades first built two old releases in turn. Most tests on real hubs wait: `cli`'s used
19 minutes of CPU in all.

| Option | Verdict |
|---|---|
| Maven's `-T` | The modules are a chain, and Maven 3 starts one only when the tests of the last have ended. It is used for compiling, where it gains little |
| One pool of JVMs over all modules' tests, from `lab` | The best balance, but each module's tests would run on another's class path. Not built |
| Tests of one JVM on several threads | They share standard streams and loggers. Not built |
| **Compile once, then one Maven run for each large module, beside the other stages** | Chosen |

What each step gave, on a machine with other work on it:

- With twelve JVMs `cli` takes 382 s, of which one class was 281. With eight `lab` takes 213 s.
- The launcher's build got its own folder, `target/bundle`, so it runs beside the lint. Each takes 70 to 140 s.
- Imports, counts and carries are now tested in memory, in `client`, and that class is gone.

All of CI then took 578 s from a clean clone of b264c8c5, with other work on the machine. The upgrades took 565 s of that, and the Java tests at most 364 s after
214 s of compiling. At a load of over 200 it took 1,023 s, and the console's test of sampling timed out twice, for a reason that was not found.

Three things went wrong.

- **Ports.** Each JVM claimed one of twelve ranges, so a thirteenth could not start a cluster. There are now 48.
- **Maven recompiled.** Runs that only visit a module for its classes took it for stale and rebuilt it under the others, which failed with
  `NoClassDefFoundError`. The guess that an up-to-date build is left alone was wrong. The profile `compiled` now turns the compiler off.
- **Memory.** Thirty JVMs, each free to take a quarter of the machine, held 74 GB. Each now has a heap of 4 GB at most.

The tests of the store, intake, outbox and unit had been in `lab` only for its failing disks. Those are now the module `testkit`. A test jar of `io` would not
do, since the simulator ships them.

## When it had grown to 23 minutes

At 4a2463d3 CI took 1,356 s on 32 cores. A run beside other work took 1,521 s, and 411 minutes of CPU, which is 13 minutes of all 32 cores. So no order of the
stages could meet the aim of 12. Each stage now prints its CPU time beside its duration.

**The JVMs spent much of it on compiling.** A profile of 70 s on one core had only 26 s of the test's own samples. Each figure below is seconds of CPU in one run on
one core, with the variants side by side.

| Flags | Three tests of `lab` | Three classes of `depot` | The lint of four modules |
|---|---|---|---|
| As they were | Over 244, unfinished | 189 | 213 |
| Serial collector, huge pages, compact headers | 234 | | |
| Those, and a hub's limits on inlining | 169 | 130 | 155, with the parallel collector alone |
| The same with G1 | | 143 | |
| Also a hub's thresholds and fewer passes over loops, serial | | 128 | |
| The quick compiler alone | Over 223, unfinished | | **109**, with the parallel collector |

Tests now get the limits on inlining, from `launch/tests.options`, and Maven the quick compiler alone. Tests keep G1, since some run real hubs in their own JVM and
a pause for the whole heap would be a new fault there. These runs are short, so they overstate the gain of a JVM that runs for ten minutes.

**The longest chain was `libraries`.** It tested nine modules in turn, so `depot` began after 440 s, and then `DepotModelTest` ran for 806 s on one thread. `depot` is
now a stage of its own. That test plays four days at once, and merges each frontier once, where it used to merge an unchanged one again at every step.

**Single threads starved.** A parallel stream or a collection took a thread on each of 32 cores, in each of thirty JVMs. They now get eight and four. The gain of that
was not measured.

No seed was dropped. What remains, in seconds of that loaded run: `LatencyGateTest` plays 279 simulations (946), the twins of the index (2,070 in four classes),
`FrozenAnswersTest` (759, of which nine tenths is the plain merge), and the phones on real hubs (2,080), whose every test starts hubs and a JVM. `CarriedFormsTest`
waits for syncs half of its time. A folder in memory would end that, but a container may have only 64 MB there.

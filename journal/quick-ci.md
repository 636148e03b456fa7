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

# Sixty machines, after the flat path

## The questions

Written before the machines were borrowed.

1. What do the flat path and 20 ms flights give on the whole of `peak.json`? One machine plays only its first 35 s, with no kill, no slow machine
   and pauses four times too short. Shorter timers have won in a simulator and lost on machines before.
2. What limits `crowd.json`? Six runs of its 26 s form in slow motion gave no report within 285 s each, and the whole file does not fit one disk.

Both files name 60 hubs of four cores, so no smaller cluster answers them.

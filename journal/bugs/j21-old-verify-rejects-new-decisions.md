# 0.1's `verify` calls later decisions invalid

Status: not a bug

Known from the changelog. The released program cannot be changed, and it refuses what it does not know, so it
passes nothing false. An auditor must upgrade.

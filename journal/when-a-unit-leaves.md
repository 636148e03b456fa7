# When a unit leaves its hub

This replaces the rules of [unit-failover](unit-failover.md). A unit now waits for delivery, an answer and a save in turn, and moves when another hub offers or shows better.

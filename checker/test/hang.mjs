/** Options for a child process. One that hangs is killed, so that its test fails by name and cleans up. */
export const HANG_GUARD = { timeout: 10 * 60_000, killSignal: 'SIGKILL' };

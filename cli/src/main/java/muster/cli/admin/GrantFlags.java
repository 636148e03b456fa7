package muster.cli.admin;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that spell a grant. */
final class GrantFlags {
  @Option(
      names = "--writes",
      paramLabel = "KIND[:PREFIX],…",
      description =
          "All that a unit may write, or * for everything. It loses the next two rights unless you give them.")
  private @Nullable String writes;

  @Option(
      names = "--supersedes",
      paramLabel = "KIND[:PREFIX],…",
      description = "Where it may supersede or carry other units' records, and import sheets.")
  private @Nullable String supersedes;

  @Option(
      names = "--counts",
      paramLabel = "KIND[:PREFIX],…",
      description = "The sums that it may count.")
  private @Nullable String counts;

  @Option(
      names = "--quota",
      paramLabel = "SIZE",
      description =
          "The most that its records and attachments may come to in all, such as 500MB, or none.")
  private @Nullable String quota;

  GrantWords words() {
    return new GrantWords(writes, supersedes, counts, quota);
  }
}

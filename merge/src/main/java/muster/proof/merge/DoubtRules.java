package muster.proof.merge;

/** The versions of what a {@link Query.Doubts} lists. An old answer is audited by its own. */
public enum DoubtRules {
  /** Those of Muster 0.2. No hub answers by them any more. */
  FIRST,
  /** Those of Muster 0.3. */
  SECOND,
  /** Each row is a {@link Result.Doubt}. */
  THIRD;

  /** The one spelling that look-alike texts share. */
  public String fold(String text) {
    return this == FIRST ? FirstSpelling.fold(text) : Spelling.fold(text);
  }
}

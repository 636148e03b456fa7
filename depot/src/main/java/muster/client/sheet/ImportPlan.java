package muster.client.sheet;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an import or an undo comes to. */
sealed interface ImportPlan {
  /**
   * It has been done before.
   *
   * @param successor what has taken its place since
   */
  record Repeat(KnownImport same, @Nullable KnownImport successor) implements ImportPlan {}

  /**
   * The rows become the version of a sheet that counts.
   *
   * @param replaced the import whose place it takes, which may be of another sheet or old
   * @param rivals imports that must not have the same rows, since both would count
   */
  record Write(
      String sheet, boolean unnamed, @Nullable KnownImport replaced, List<KnownImport> rivals)
      implements ImportPlan {}
}

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;

/**
 * Rewrites picocli's classes in a jar as those of Java 8. The start-up archive leaves out classes of
 * Java 5, and every class that builds on one. Run it with a copy of that jar on the class path.
 */
public class RaiseClassVersions {
  public static void main(String[] arguments) throws Exception {
    ClassTransform raise =
        ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
            .andThen((to, part) ->
                to.with(
                    part instanceof ClassFileVersion
                        ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                        : part));
    ClassFile format = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
        Stream<Path> files = Files.walk(jar.getPath("picocli"))) {
      for (Path file : files.filter(one -> one.toString().endsWith(".class")).toList()) {
        ClassModel old = format.parse(Files.readAllBytes(file));
        FileTime built = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(Files.write(file, format.transformClass(old, raise)), built);
      }
    }
  }
}

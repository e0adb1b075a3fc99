import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Gives the Java 5 classes of a jar the stack maps and the version of Java 7, without which the
 * JVM's AOT cache leaves them out. Their instructions stay the same. See journal/cli-start.md.
 */
final class UpgradeClassFiles {
  private UpgradeClassFiles() {}

  /** Takes the jar to read and the jar to create. */
  public static void main(String[] arguments) throws IOException {
    Path source = Path.of(arguments[0]);
    Path target = Path.of(arguments[1]);
    Files.write(target, Files.readAllBytes(source));
    ClassFileVersion version = ClassFileVersion.of(ClassFile.JAVA_7_VERSION, 0);
    ClassTransform transform =
        ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
            .andThen(
                (builder, part) -> builder.with(part instanceof ClassFileVersion ? version : part));
    try (URLClassLoader loader = new URLClassLoader(new URL[] {source.toUri().toURL()});
        FileSystem jar = FileSystems.newFileSystem(target);
        Stream<Path> files = Files.walk(jar.getPath("/"))) {
      ClassFile classFile =
          ClassFile.of(
              ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofResourceParsing(loader)));
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        var model = classFile.parse(file);
        if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
          Files.write(file, classFile.transformClass(model, transform));
        }
      }
    }
  }
}

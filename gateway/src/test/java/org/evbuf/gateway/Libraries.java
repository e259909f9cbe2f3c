package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The C++ and Python libraries, built and installed as a user would, once for all tests. */
final class Libraries {
  static final Path CPP = Path.of("../clients/cpp").toAbsolutePath();
  static final Path PY = Path.of("../clients/python").toAbsolutePath();
  static final String PYTHON = System.getenv().getOrDefault("EVBUF_PYTHON", "python3");
  static final Path BUILT =
      Path.of("target/libraries", System.getProperty("fork", "0")).toAbsolutePath();

  private static final String SANITIZERS =
      "-g1 -fsanitize=address,undefined -fno-sanitize-recover=all";
  private static final Path PREFIX = BUILT.resolve("prefix");
  private static final Path SITE = BUILT.resolve("site");

  /** What leads programs to the installed libraries. */
  static final Map<String, String> INSTALLED =
      Map.of(
          "CMAKE_PREFIX_PATH", PREFIX.toString(),
          "PKG_CONFIG_PATH", PREFIX.resolve("lib/pkgconfig").toString(),
          "PYTHONPATH", SITE.toString(),
          "PYTHONDONTWRITEBYTECODE", "1");

  private static final Set<String> COMPILED = new HashSet<>();
  private static boolean cppInstalled;
  private static boolean pythonInstalled;

  private Libraries() {}

  static synchronized void installCpp() throws Exception {
    if (cppInstalled) {
      return;
    }
    requireCppTools();
    cmake(CPP, "library", "-DEVBUF_EXAMPLES=OFF");
    run("cmake", "--install", BUILT.resolve("library"), "--prefix", PREFIX);
    cppInstalled = true;
  }

  private static void requireCppTools() throws Exception {
    Program.require("cmake", "cmake", "--version");
    Program.require("a C++ compiler", "c++", "--version");
    Program.require("pkg-config and OpenSSL", "pkg-config", "openssl");
  }

  /** As {@link #compile}, with the sanitizers in both the programs and the library. */
  static List<Path> compileSanitized(List<String> names) throws Exception {
    requireCppTools();
    cmake(CPP, "sanitized", "-DEVBUF_EXAMPLES=OFF", "-DCMAKE_CXX_FLAGS_RELEASE=" + SANITIZERS);
    Path build = BUILT.resolve("sanitized");
    for (String name : names) {
      run(
          "sh",
          "-c",
          "c++ -std=c++17 -pthread "
              + SANITIZERS
              + " -I\"$1/include\" \"$1/tests/$0.cpp\" -o \"$3\" -L\"$2\" -levbuf -Wl,-rpath,\"$2\"",
          name,
          CPP,
          build,
          build.resolve(programOf(name).getFileName()));
    }
    return names.stream().map(name -> build.resolve(programOf(name).getFileName())).toList();
  }

  static synchronized void installPython() throws Exception {
    if (pythonInstalled) {
      return;
    }
    Program.require(
        "EVBUF_PYTHON to name a Python with redis-py 5 or later, NumPy, pip and hatchling",
        PYTHON,
        "-c",
        "import hatchling, numpy, pip, redis; assert redis.VERSION >= (5,)");
    // pip builds the wheel, and installs that.
    run(
        PYTHON,
        "-m",
        "pip",
        "install",
        "--no-index",
        "--no-deps",
        "--no-build-isolation",
        "--upgrade",
        "-t",
        SITE,
        PY);
    assertThat(SITE.resolve("evbuf/py.typed")).exists();
    pythonInstalled = true;
  }

  /** The program of one source file in {@code clients/cpp/tests}, named without its ending. */
  static Path compile(String name) throws Exception {
    compileAll(List.of(name));
    return programOf(name);
  }

  /** Side by side. */
  static synchronized void compileAll(List<String> names) throws Exception {
    installCpp();
    List<Program> compilers = new ArrayList<>();
    try {
      for (String name : names) {
        if (!COMPILED.contains(name)) {
          compilers.add(startCompiling(name));
        }
      }
      for (Program compiler : compilers) {
        compiler.finish("");
      }
      COMPILED.addAll(names);
    } finally {
      for (Program compiler : compilers) {
        compiler.close();
      }
    }
  }

  private static Program startCompiling(String name) throws IOException {
    return new Program(
        INSTALLED,
        "sh",
        "-c",
        "c++ -std=c++17 -pthread \"$0\" -o \"$1\" -Wl,-rpath,\"$2\""
            + " $(pkg-config --cflags --libs evbuf)",
        CPP.resolve("tests/" + name + ".cpp"),
        programOf(name),
        PREFIX.resolve("lib"));
  }

  private static Path programOf(String name) {
    return BUILT.resolve(name.replace('/', '_'));
  }

  static void cmake(Path source, String name, String... options) throws Exception {
    Path build = BUILT.resolve(name);
    List<Object> configure =
        new ArrayList<>(
            List.of(
                "cmake",
                "-S",
                source,
                "-B",
                build,
                "-DCMAKE_INSTALL_LIBDIR=lib",
                "-DCMAKE_CXX_FLAGS=-Werror"));
    configure.addAll(List.of(options));
    run(configure.toArray());
    run("cmake", "--build", build, "--parallel", 3);
  }

  private static void run(Object... command) throws Exception {
    Program.run(INSTALLED, command);
  }
}

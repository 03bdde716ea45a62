package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Compiles and deploys successive versions of a cell class. A row gives the part that differs, with
 * {@code =>} between versions, and then the error of the last deploy, if any.
 */
class SchemaCheckTest {
  /** Takes a statement that uses the enum, whose lambda only another cell type would call. */
  private static final String SHARED_ENUM_TEMPLATE =
      """
      interface Opener { void open(CellContext c); }
      record Booking(long a, long id, Optional<A> n) {}
      record Cart(%%s) {}
      enum Kind { DAY(c -> c.openMap("x", Long.class, Booking.class));
        final List<String> labels = List.of(); final Opener opener; Kind(Opener o) { opener = o; } }
      record U(Kind kind) {}
      @Command public void run(U u) { %s; context.openMap("x", Long.class, Cart.class); }
      """;

  /** Takes the members of a cache, and a lookup that the cell and another type's class make. */
  private static final String SHARED_CACHE_TEMPLATE =
      """
      interface Opener { void open(CellContext c); }
      record Booking(long a, long id) {}
      record Cart(%%s) {}
      static class Unit { %1$s }
      static class Shop {
        static final Unit UNIT = %2$s;
        static final Opener BOOKINGS = c -> c.openMap("x", Long.class, Booking.class);
        static void addTax() {}
      }
      void run() { %2$s; Shop.addTax(); context.openMap("x", Long.class, Cart.class); }
      """;

  /** Takes the statements that open one state with several classes. */
  private static final String SEVERAL_CLASSES_TEMPLATE =
      """
      record C(long c) {} record AC(long a, long c) {} record BC(long b, long c) {} record ABC(long a, long b, long c) {}
      @Command public void run() { %s; }
      private void open(Class<?> type) { context.openMap("x", Long.class, type); }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long x => long x, String y, Optional<A> z |
          long x, long y => long x // @Replaces("c.s.y") |
          long x, A y => A y, Long x |
          long x, long y => @StoredAs("y") long y, long x |
          long x, long y => @StoredAs("y") long y, long x => long x, long y |
          long x, long y => @StoredAs("x") long y, @StoredAs("y") long x |
          long x, long y => long x, long z, long y => long x, long y |
          long x, long y => long y, long x | c.s.y now precedes x
          long x, long y => long y, long z, long x | c.s.y now precedes x
          int x, long y => long y, long x | c.s.y now precedes x
          long x, long y, long z => long x, @StoredAs("z") long z, long y => long y, long x, long z | c.s.y now precedes x
          int x => long x => Optional<BigDecimal> x => int x |
          long x => long x, long y => long y // @Replaces("c.s.x") => long x |
          long x => @StoredAs("x") long y => long x |
          long x => long y // @Replaces("c.s.x") => long x |
          long x => @StoredAs("x2") String x // @Replaces("c.s.x") |
          long x, long y => long x // @Replaces("c.s.y") => long x, long z // @Replaces("c.s.y") |
          long x, UUID y => long x, Optional<UUID> y => long x // @Replaces("c.s.y") |
          long x, long y => long x | c.s.y was removed
          long x, long y => long x // @Replaces("c.s.y") => long x, long z | c.s.y was removed
          long x => long x, long y => long x => long y | c.s.x was removed
          long x, UUID y => long x // @Replaces("c.s.y") | first deploy a version in which it is Optional
          long x => long y | c.s.x was removed
          long x => String y | @StoredAs("x")
          long x => @StoredAs("x") long y => long y | @Replaces("c.s.x")
          long x, long y => long z // @Replaces("c.s.x") | c.s.y was removed
          Optional<Map<String, A>> x => Optional<Map<String, B>> x | c.s.x.a was removed
          long a => Optional<A> x | c.s.a was removed
          long x => long x, long y => long x => long x, long z | c.s.y was removed
          long x => double x | c.s.x is stored as long, but declared as double
          int x => long x => int x, int y | stored as long, but declared as int
          Optional<Long> x => long x | stored as Optional<long>, but declared as long
          A x => Map<String, Long> x | stored as record, but declared as Map<long>
          long x, long y => long x // @Replaces("c.s.y") => long x, String y | c.s.y is stored as long
          long x => String x // @Replaces("c.s.x") | names a member that this version still has
          long x => long x, UUID y | Stored values lack c.s.y
          """)
  void checksRecordComponents(String versions, String expectedError) throws Exception {
    checkDeploys(
        "record S(%s) {} void openState(S s) { context.openValue(\"s\", S.class, s); }",
        versions, expectedError);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          X => X, Y => Y // @Replaces("c.s[Long].X") |
          X => @StoredAs("X") Y |
          X, Y, Z => @StoredAs("Z") Z, X, Y |
          X, Y => X, Z | c.s[Long].Y was removed
          X, Y => Y, X | c.s[Long].Y now precedes X
          """)
  void checksEnumConstants(String versions, String expectedError) throws Exception {
    checkDeploys(
        "enum E { %s } void openState() { context.openMap(\"s\", long.class, E.class); }",
        versions, expectedError);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Handler public void x(A a) {} => @Command public void x(A a) {} |
          @Query public A x() { return null; } => @Query public B y() { return null; } |
          @Command public void x() {} => record U(UUID u) {} @Command public void x(U u) {} |
          @Handler public void x() {} => @Handler public void y() {} // @Replaces("c.x()") |
          @Command public void x(U u) {} record U(long a, long b) {} => @Command public void x(U u) {} record U(long b, long a) {} |
          @Handler public void x(U u) {} record U(long a, long b) {} => @Handler public void x(U u) {} record U(long b, long a) {} | c.x().b now precedes a
          @Command public void x(U u) {} record U(long a, long b) {} => @Handler public void x(U u) {} record U(long b, long a) {} |
          @Handler public void x() {} => | c.x() was removed
          @Handler public void x() {} => @Handler public void x(U u) {} record U(UUID u) {} | Stored values lack c.x().u
          @Handler public void x(U u) {} record U(UUID u) {} => @Handler public void x() {} // @Replaces("c.x().u") | it is Optional
          @Command public void x(U u) {} record U(UUID u) {} => @Command public void x() {} // @Replaces("c.x().u") |
          @Command public void x() { context.sendMessage("a", Version0::x); } => @Command public void x(U u) {} record U(UUID u) {} | Stored values lack c.x().u
          @Handler public void x() {} => @Handler public void y() {} | c.x() was removed
          @Command public void x() {} => @Command public void y() {} | @StoredAs("x")
          @Handler public void x(A a) {} => @Handler public void x(B b) {} | c.x().a was removed
          @Handler @StoredAs("deleteCell") public void x() {} | are both stored as
          @Handler @StoredAs("x.y") public void x() {} | expected a Java identifier
          record U(int a, @StoredAs("a") int b) {} @Handler public void x(U u) {} | two components
          enum E { X, @StoredAs("X") Y } record U(E e) {} @Handler public void x(U u) {} | two constants
          """)
  void checksMethods(String versions, String expectedError) throws Exception {
    checkDeploys("%s", versions, expectedError);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          context.openMap("x", String.class, A.class) => openMap("x", A.class) |
          openMap("x", A.class); openMap("y", B.class) => openMap("y", B.class) // @Replaces("c.x[String]") |
          context.sendMessage(id, Other::run) => openMap("x", A.class) |
          openMap(id, Long.class) => openMap(id, String.class) // @Replaces("c.*[String]") |
          String name = ""; if (id.isEmpty()) name = "x"; if (!name.isEmpty()) openMap(name, A.class) |
          openMap("x y", A.class) | invalid name 'x y'
          openMap(id, Object.class) | unsupported type java.lang.Object
          openMap("x", A.class) => openMap("y", A.class) | c.x[String] was removed
          openMap("x", A.class) => context.openMap("x", Long.class, A.class) | c.x[String] was removed
          openMap("x", Long.class) => context.openValue("x", long.class, 0L) | c.x[String] was removed
          openMap("x", Long.class) => openMap("x", String.class) | a new state name
          openMap("x", A.class) => // @Replaces("c.x[String]") => openMap("x", B.class) | c.x[String].a was removed
          openMap("x-" + id, A.class) => openMap("y-" + id, A.class) | c.x-*[String] was removed
          openMap(id, A.class) => openMap(id, B.class) | c.*[String].a was removed
          openMap(id.isEmpty() ? "x" : "y", A.class) => openMap(id.isEmpty() ? "x" : "z", A.class) | c.y[String] was removed
          Runnable r = () -> openMap("x", A.class) => var type = B.class; openMap("x", type) | c.x[String].a was removed
          Runnable r = new Opener(context, A.class) => Runnable r = new Opener(context, B.class) | c.x[Long].a was removed
          """)
  void checksStateWhereverItIsOpened(String versions, String expectedError) throws Exception {
    checkDeploys(
        """
        @Cell("other") record Other(CellContext context) {
          @Handler public void run() { context.openValue("other", Long.class, 0L); }
        }
        record Opener(CellContext context, Class<?> type) implements Runnable {
          public void run() { context.openMap("x", Long.class, type); }
        }
        void openMap(String name, Class<?> type) { context.openMap(name, String.class, type); }
        void openState(String id) { openMap("unchanged", Long.class); %s; }
        """,
        versions, expectedError);
  }

  @Test
  void refusesComponentThatBecomesState() throws Exception {
    checkDeploys(
        "%s",
        """
        record S(long a, long x) {} void open(S s) { context.openValue("s", S.class, s); } =>
        record S(long a) {}
        void open(S s) { context.openValue("s", S.class, s); context.openMap("x", Long.class, A.class); }
        """,
        "c.s.x was removed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        enum E { X { void open(CellContext c) { c.openMap("x", Long.class, %s.class); } };
          abstract void open(CellContext c); }
        record U(List<E> e) {} @Command public void run(U u) { u.e().getFirst().open(context); }
        """,
        """
        record U() implements Opener { public void open(CellContext c) { c.openMap("x", Long.class, %s.class); } }
        @Command public void run(U u) { ((Opener) u).open(context); }
        """,
        """
        record S() implements Opener { public void open(CellContext c) { c.openMap("x", Long.class, %s.class); } }
        Opener load() { return context.openMap("s", Long.class, S.class).get(1L).get(); }
        void run() { load().open(context); }
        """,
        """
        enum E implements Opener { X { public void open(CellContext c) { c.openMap("x", Long.class, %s.class); } } }
        void run(String name) { E.valueOf(name).open(context); }
        """,
        """
        enum E implements Opener { X; public void open(CellContext c) { c.openMap("x", Long.class, %s.class); } }
        void run() { for (Opener opener : EnumSet.allOf(E.class)) opener.open(context); }
        """,
        """
        interface F { Object open(String name, Class<Long> key, Class<?> value); }
        void run() { F f = context::openMap; f.open("x", Long.class, %s.class); }
        """
      })
  void checksStateThatIsOpenedIndirectly(String body) throws Exception {
    checkDeploys(
        "interface Opener { void open(CellContext c); }" + body,
        "A => A => B",
        "[Long].a was removed");
  }

  @Test
  void ignoresUnusedLambdaInTheClassOfAStaticHelper() throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        record Booking(UUID id) {}
        static class Shop {
          static final Opener BOOKINGS = c -> c.openMap("x", Long.class, Booking.class);
          static void addTax() {}
        }
        void run() { context.openMap("x", Long.class, Cart.class); }
        %s
        """,
        "record Cart(long a) {} => record Cart(long a, long b) {} void pay() { Shop.addTax(); }",
        null);
  }

  @Test
  void ignoresUnusedLambdaOfAnEnumInAnArgument() throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        record Booking(UUID id) {}
        record Cart(long a) {}
        enum Kind { DAY(c -> c.openMap("x", Long.class, Booking.class)); final Opener opener; Kind(Opener o) { opener = o; } }
        record U(%s) {}
        @Command public void run(U u) { context.openMap("x", Long.class, Cart.class); }
        """,
        "long a => long a, Optional<Kind> kind", null);
  }

  /**
   * A row gives a type that the second version adds to an argument, and a statement that uses it.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          enum K { X(c -> Shop.openBookings(c)); final Opener o; K(Opener o) { this.o = o; } void open(CellContext c) { o.open(c); } } | K.valueOf(k.name())
          enum K { X(c -> Shop.openBookings(c)); final String label = name(); K(Opener o) {} String getLabel() { return label; } } | k.getLabel()
          enum K implements Opener { X { public void open(CellContext c) { Shop.openBookings(c); } } } | k.ordinal()
          enum K { X(c -> {}, c -> Shop.openBookings(c)); final Opener a, b; K(Opener a, Opener b) { this.a = a; this.b = b; } } | k.a.open(context)
          record K(long a) { void open(CellContext c) { Shop.openBookings(c); } } | k.a()
          record K(long a) implements java.io.Serializable { void open(CellContext c) { Shop.openBookings(c); } } | k.a()
          record K(long a) implements Comparable<K> { public int compareTo(K k) { return 0; } void open(CellContext c) { Shop.openBookings(c); } } | k.compareTo(k)
          """)
  void ignoresUncalledMethodOfADecodedType(String type, String statement) throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        record Booking(UUID id) {}
        static class Shop { static void openBookings(CellContext c) { c.openMap("x", Long.class, Booking.class); } }
        @Command public void run(U u) { context.openMap("x", Long.class, A.class); }
        %s
        """,
        "record U() {} => record U(Optional<K> k) {} void use(K k) { %s; } %s"
            .formatted(statement, type),
        null);
  }

  /** A row gives the type of an argument's component, and a statement that opens state with it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          enum K { X(c -> c.openMap("x", Long.class, %s.class)); final Opener o; K(Opener o) { this.o = o; } } | k.o.open(context)
          enum K { X(c -> c.openMap("x", Long.class, %s.class)); final Consumer<CellContext> o; K(Consumer<CellContext> o) { this.o = o; } void open(CellContext c) { Optional.of(c).ifPresent(o); } } | k.open(context)
          enum K { W(1, c -> {}, c -> {}), X(2, c -> c.openMap("x", Long.class, %s.class), c -> {}); final Opener a, b; K(long n, Opener a, Opener b) { this.a = n > 1 ? a : b; this.b = b; } } | k.a.open(context)
          enum K { W(c -> {}), X(List.<Opener>of(c -> c.openMap("x", Long.class, %s.class)).getFirst()); final Opener o; K(Opener o) { this.o = o; } } | k.o.open(context)
          enum K { X(%s.class); final Class<?> type; K(Class<?> t) { type = t; } } | context.openMap("x", Long.class, k.type)
          enum K { X { final Opener o = c -> c.openMap("x", Long.class, %s.class); void open(CellContext c) { o.open(c); } }; void open(CellContext c) {} } | k.open(context)
          enum K implements Opener { X { public void open(CellContext c) { c.openMap("x", Long.class, %s.class); } } } | Optional.of(context).ifPresent(((Opener) k)::open)
          enum K implements Consumer<CellContext> { X { public void accept(CellContext c) { c.openMap("x", Long.class, %s.class); } } } | Optional.of(context).ifPresent(k)
          interface Sink extends Consumer<CellContext> {} record K() implements Sink { public void accept(CellContext c) { c.openMap("x", Long.class, %s.class); } } | Optional.of(context).ifPresent(k)
          record K() implements UnaryOperator<CellContext> { public CellContext apply(CellContext c) { return open(c); } CellContext open(CellContext c) { c.openMap("x", Long.class, %s.class); return c; } } | Optional.of(context).map(k.andThen(c -> c))
          interface Sink extends Consumer<CellContext> { default void accept(CellContext c) { open(c); } void open(CellContext c); } record K() implements Sink { public void open(CellContext c) { c.openMap("x", Long.class, %s.class); } } | Optional.of(context).ifPresent(k)
          enum K implements Supplier<Opener> { X(c -> c.openMap("x", Long.class, %s.class)); final Opener o; K(Opener o) { this.o = o; } public Opener get() { return o; } } | Optional.<Opener>empty().orElseGet(k).open(context)
          interface Base<T> { void open(T t); default void start(T t) { open(t); } } enum K implements Base<CellContext> { X { public void open(CellContext c) { c.openMap("x", Long.class, %s.class); } } } | k.start(context)
          """)
  void checksStateThatADecodedTypeOpens(String type, String statement) throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        record U(K k) {}
        @Command public void run(U u) { K k = u.k(); %s; }
        %s
        """
            .formatted(statement, type),
        "A => A => B",
        "[Long].a was removed");
  }

  @Test
  void ignoresUnusedLambdaOfAnEnumWhoseCollectionIsRead() throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        record Booking(UUID id) {}
        enum Kind { DAY(List.of(() -> {}), c -> c.openMap("x", Long.class, Booking.class));
          final List<Runnable> checks; final Opener opener; Kind(List<Runnable> r, Opener o) { checks = r; opener = o; } }
        @Command public void run(U u) { context.openMap("x", Long.class, A.class); }
        %s
        """,
        "record U() {} => record U(Optional<Kind> kind) {} void check(Kind kind) { kind.checks.forEach(Runnable::run); }",
        null);
  }

  @Test
  void refusesRequiredComponentThatAnIndirectlyScannedClassGains() throws Exception {
    checkDeploys(
        SHARED_ENUM_TEMPLATE
            .replace("long id", "%%s")
            .replace("Cart(%%s)", "Cart(long a)")
            .formatted("u.kind().labels.size()"),
        "long b => long b, UUID id",
        "Stored values lack c.x[Long].id");
  }

  /** A row gives the versions of the cell's record, whose component {@code a} a booking has too. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long a => long b | c.x[Long].a was removed from class Cart
          long a => long a => long a, long c => long b, long c | c.x[Long].a was removed from class Cart
          long a => long a, long c => long a => long b // @Replaces("c.x[Long].c") | c.x[Long].a was removed from class Cart
          Optional<A> n => Optional<B> n | c.x[Long].n.a was removed from class Cart
          long a => @StoredAs("a") long b |
          long a => long a |
          long a => long a, long b |
          long a => long a, long b => long a |
          long a, long c => long c |
          long a, long c => long c => long c, long b // @Replaces("c.x[Long]<Cart>.a") |
          long a, long c => long c, long b // @Replaces("c.x[Long]<Cart>.a") |
          long a, long c => long c, long b // @Replaces("c.x[Long]<Cart>.a") => long a, long c |
          long a, long c => long c, long b // @Replaces("c.x[Long]<Booking>.a") | @Replaces("c.x[Long]<Cart>.a")
          """)
  void checksComponentThatTheStateOfASharedEnumHasToo(String versions, String expectedError)
      throws Exception {
    for (String statement : List.of("Kind.DAY.ordinal()", "u.kind().labels.size()")) {
      checkDeploys(SHARED_ENUM_TEMPLATE.formatted(statement), versions, expectedError);
    }
  }

  @Test
  void refusesRenameOverTwoDeploysBesideAnotherClass() throws Exception {
    checkDeploys(
        SHARED_ENUM_TEMPLATE.formatted("Kind.DAY.ordinal()"),
        "long a, long c => long c => long c, long b",
        "c.x[Long].a");
  }

  @Test
  void refusesRenameToAComponentOfAnotherClass() throws Exception {
    checkDeploys(
        SHARED_ENUM_TEMPLATE.formatted("Kind.DAY.ordinal()"), "long a => long id", "c.x[Long].a");
  }

  /** A row gives the versions of the statements that open one state with several classes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          open(AC.class); open(A.class) => open(BC.class); open(A.class) | @StoredAs("a")
          open(AC.class); open(A.class) => open(AC.class); open(B.class) | @StoredAs("a")
          open(AC.class); open(A.class) => open(ABC.class) |
          open(AC.class) => open(ABC.class); open(B.class) | @Replaces("c.x[Long]<AC>")
          open(AC.class) => open(ABC.class); open(B.class) // @Replaces("c.x[Long]<AC>") |
          open(AC.class) => open(ABC.class) => open(ABC.class); open(B.class) |
          open(AC.class) => open(AC.class); open(B.class) | c.x[Long].b is new in the added class B
          open(AC.class) => open(AC.class); open(BC.class) | @Replaces("c.x[Long]<BC>.a")
          open(AC.class) => open(AC.class); open(BC.class) // @Replaces("c.x[Long]<BC>.a") |
          open(AC.class) => open(AC.class); open(BC.class) // @Replaces("c.x[Long]<BC>.a") => open(AC.class) => open(AC.class); open(BC.class); open(C.class) |
          open(AC.class); open(C.class) => open(AC.class); open(C.class); open(BC.class) | @StoredAs("a")
          open(AC.class) => open(AC.class); open(ABC.class); open(BC.class) |
          open(AC.class) => open(AC.class); open(A.class) |
          open(AC.class); open(A.class) => open(ABC.class); open(A.class); open(B.class) // @Replaces("c.x[Long]<AC>") |
          open(AC.class); open(A.class) => open(AC.class) => open(AC.class); open(B.class) // @Replaces({"c.x[Long]<B>.a", "c.x[Long]<B>.c"}) |
          open(AC.class); open(A.class); open(C.class) => open(A.class); open(C.class) => open(A.class); open(C.class); open(BC.class) | c.x[Long].a was removed from class BC
          open(AC.class); open(A.class); open(C.class) => open(ABC.class); open(C.class) |
          open(AC.class); open(A.class) => open(AC.class); open(C.class) | @Replaces("c.x[Long]<A>")
          open(AC.class); open(A.class) => open(AC.class); open(C.class) // @Replaces("c.x[Long]<A>") |
          """)
  void checksStateThatSeveralClassesOpen(String versions, String expectedError) throws Exception {
    checkDeploys(SEVERAL_CLASSES_TEMPLATE, versions, expectedError);
  }

  @Test
  void refusesRenameInADeployThatAddsAClass() throws Exception {
    checkDeploys(
        SEVERAL_CLASSES_TEMPLATE,
        "open(AC.class); open(A.class) => open(BC.class); open(A.class); open(ABC.class)",
        "c.x[Long].a");
  }

  @Test
  void acceptsReplacementOfAStateWithAComputedName() throws Exception {
    checkDeploys(
        """
        record AC(long a, long c) {}
        @Command public void run() { open(AC.class); open(%s.class); }
        private void open(Class<?> type) { context.openMap(type.getSimpleName(), Long.class, type); }
        """,
        "A => B // @Replaces({\"c.*[Long]<A>\", \"c.*[Long]<B>.a\", \"c.*[Long]<B>.c\"})", null);
  }

  @Test
  void refusesRenameOfClassAndComponentBesideACopyOfTheClass() throws Exception {
    checkDeploys(
        SEVERAL_CLASSES_TEMPLATE + "record Copy(long a, long c) {}",
        "open(AC.class); open(A.class) => open(BC.class); open(A.class); open(Copy.class)",
        "c.x[Long].a was removed from class BC");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long b, long c | c.x[Long].b is new in the added class Copy, which lacks a
          BigDecimal b, long c | c.x[Long].b is new in the added class Copy, which lacks a
          @StoredAs("a") long b, long c |
          String b, long c |
          """)
  void checksCopyOfAClassBesideItsOriginal(String components, String expectedError)
      throws Exception {
    checkDeploys(
        SEVERAL_CLASSES_TEMPLATE + "record Copy(" + components + ") {}",
        "open(AC.class) => open(AC.class); open(Copy.class)",
        expectedError);
  }

  @Test
  void refusesRenamedCopyOfClassInStateWithComputedName() throws Exception {
    checkDeploys(
        """
        record AC(long a, long c) {} record BC(long b, long c) {}
        void run(String id) { %s; }
        private void open(String id, Class<?> type) { context.openMap("x-" + id, Long.class, type); }
        """,
        "open(id, AC.class) => open(id, AC.class); open(id, BC.class)", "@StoredAs(\"a\")");
  }

  @Test
  void acceptsRenameOfEveryClassOfAState() throws Exception {
    checkDeploys(
        SEVERAL_CLASSES_TEMPLATE + "record X(long a, long c) {} record Y(long b) {}",
        "open(AC.class); open(B.class) => open(X.class); open(Y.class)",
        null);
  }

  @Test
  void acceptsRemovedComponentThatReturnsInOneClass() throws Exception {
    checkDeploys(
        """
        %s
        void run() { context.openMap("x", Long.class, Order.class); context.openMap("x", Long.class, View.class); }
        """,
        """
        record Order(long id, long a) {} record View(long id, long a) {}
        => record Order(long id, long b) {} record View(long id) {} // @Replaces("c.x[Long].a")
        => record Order(long id, long a, long b) {} record View(long id) {}
        """,
        null);
  }

  @Test
  void ignoresInitializerThatOnlyReadsASharedCollection() throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        record Booking(UUID id) {}
        static final List<String> COUNTRIES = List.of("de");
        static class Shop {
          static final Map<String, Opener> BOOKINGS = new HashMap<>();
          static { for (String country : COUNTRIES) BOOKINGS.put(country, c -> c.openMap("x", Long.class, Booking.class)); }
          static void addTax() {}
        }
        void run() { COUNTRIES.size(); context.openMap("x", Long.class, Cart.class); }
        %s
        """,
        "record Cart(long a) {} => record Cart(long a, long b) {} void pay() { Shop.addTax(); }",
        null);
  }

  @Test
  void refusesRenameBesideAnInitializerThatInitializesALibrary() throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        static class Log {
          static Log instance;
          static Log getLog() { if (instance == null) instance = new Log(); return instance; }
        }
        static class Shop {
          static final Log LOG = Log.getLog();
          static final Opener BOOKINGS = c -> c.openMap("x", Long.class, A.class);
          static void addTax() {}
        }
        void run() { Log.getLog(); Shop.addTax(); context.openMap("x", Long.class, %s.class); }
        """,
        "A => B", "[Long].a was removed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static Map<String, Unit> all = new HashMap<>(); static Unit of(String s) { return all.computeIfAbsent(s, k -> new Unit()); } | Unit.of("")
          static Unit cache = new Unit(); Map<Object, Unit> all = new HashMap<>(); Unit get(int i, Locale l) { all.putIfAbsent(l, new Unit()); return all.get(l); } | Unit.cache.get(1, Locale.ROOT)
          """)
  void ignoresInitializerThatFillsASharedCache(String members, String lookup) throws Exception {
    checkDeploys(
        SHARED_CACHE_TEMPLATE.formatted(members, lookup),
        "long a => long b",
        "[Long].a was removed: to keep");
    checkDeploys(
        SHARED_CACHE_TEMPLATE.formatted(members, lookup), "long a => long id", "c.x[Long].a");
  }

  @Test
  void ignoresInitializerThatFillsASharedCacheByClass() throws Exception {
    checkDeploys(
        SHARED_CACHE_TEMPLATE.formatted(
            "static Map<Object, Unit> all = new HashMap<>(); static Unit of(Class<?> t) { return all.computeIfAbsent(t, k -> new Unit()); }",
            "Unit.of(String.class)"),
        "long a => long id",
        "c.x[Long].a");
  }

  /** A row gives the members of the registry, the registration, and the lookup. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static Opener opener; | R.opener = opener | R.opener
          static Map<String, Opener> all = new HashMap<>(); static void add(Opener o) { all.put("", o); } | R.add(opener) | R.all.get("")
          static R r = new R(); List<Opener> all = new ArrayList<>(); void add(Opener o) { all.add(o); } | R.r.add(opener) | R.r.all.get(0)
          static Map<String, Object> all = new HashMap<>(); | R.all.put("", opener) | ((Opener) R.all.get(""))
          record Entry(Opener o) {} static List<Entry> all = new ArrayList<>(); static void add(Opener o) { all.add(new Entry(o)); } | R.add(opener) | R.all.get(0).o()
          static class G<T> { List<T> all = new ArrayList<>(); void add(T t) { all.add(t); } } static G<Opener> g = new G<>(); | R.g.add(opener) | R.g.all.get(0)
          static Map<String, Object> all = new HashMap<>(); static Object add(String s, Object o) { return all.computeIfAbsent(s, k -> o); } | R.add("", opener) | ((Opener) R.all.get(""))
          record Entry(Opener o) { Entry add() { all.add(this); return this; } } static List<Object> all = new ArrayList<>(); | new R.Entry(opener).add() | ((R.Entry) R.all.get(0)).o()
          static Object current; | R.current = opener | ((Opener) R.current)
          record Entry(Opener o) {} static Entry current; static void set(Opener o) { current = new Entry(o); } | R.set(opener) | R.current.o()
          """)
  void checksStateOfObjectInARegistry(String members, String registration, String lookup)
      throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        static class R { %s }
        static class Plugin { static { Opener opener = c -> c.openMap("x", Long.class, %%s.class); %s; } static void load() {} }
        void run() { Plugin.load(); %s.open(context); }
        """
            .formatted(members, registration, lookup),
        "A => A => B",
        "[Long].a was removed");
  }

  @Test
  void refusesRenameInClassThatAnInitializerRegisters() throws Exception {
    checkDeploys(
        """
        static final Map<String, Class<?>> types = new HashMap<>();
        static class Plugin { static { types.put("", %s.class); } static void load() {} }
        void run() { Plugin.load(); context.openMap("x", Long.class, types.get("")); }
        """,
        "A => A => B", "[Long].a was removed");
  }

  @Test
  void refusesRenameInStateThatAnInitializerRegisters() throws Exception {
    checkDeploys(
        """
        interface Opener { void open(CellContext c); }
        static final List<Opener> openers = new ArrayList<>();
        static class Plugin { static { openers.add(c -> c.openMap("x", Long.class, %s.class)); } static void load() {} }
        void run() { Plugin.load(); openers.getFirst().open(context); }
        """,
        "A => A => B", "[Long].a was removed");
  }

  @Test
  void refusesSwappedNames() throws Exception {
    checkDeploys(
        "record S(%s) {} void openState(S s) { context.openValue(\"s\", S.class, s); }",
        "long net, long gross => long gross, long net", "c.s");
  }

  @Test
  @ExpectedToFail(
      value = "KI-37: The class file equals that of an added component",
      withExceptions = AssertionError.class)
  void refusesRenameWhoseOldNameGoesToNewComponent() throws Exception {
    checkDeploys(
        "record S(%s) {} void openState(S s) { context.openValue(\"s\", S.class, s); }",
        "long cents => long netCents, long cents", "c.s");
  }

  @Test
  void ignoresReflectionThatOpensNoState() throws Exception {
    checkDeploys(
        "Object format(Object value) throws Exception { return %s.class.getMethod(\"toString\").invoke(value); }",
        "A => B", null);
  }

  private void checkDeploys(String bodyTemplate, String versions, String expectedError)
      throws IOException, ClassNotFoundException {
    Throwable refusal = deployVersions(bodyTemplate, versions);
    if (expectedError == null) {
      assertThat(refusal).doesNotThrowAnyException();
    } else {
      assertThat(refusal)
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(expectedError);
    }
  }

  /**
   * Returns what the deploy of the last version throws, or null. The text after {@code //} in a
   * version is an annotation of its cell class.
   */
  private Throwable deployVersions(String bodyTemplate, String versions)
      throws IOException, ClassNotFoundException {
    List<String> variants = Splitter.on("=>").splitToList(versions);
    var source =
        new StringBuilder(
            "import io.cellfleet.api.*; import java.math.*; import java.util.*; import java.util.function.*;");
    for (int index = 0; index < variants.size(); index++) {
      List<String> parts = Splitter.on("//").splitToList(variants.get(index) + "//");
      source.append(
          """
          %s @Cell("c") record Version%d(CellContext context) {
            record A(long a) {}
            record B(long b) {}
            @Command public void deleteCell() { context.deleteCell(); }
            %s
          }
          """
              .formatted(parts.get(1), index, bodyTemplate.replace("%s", parts.get(0))));
    }
    Path file = Files.writeString(directory.resolve("Versions.java"), source);
    int exitCode =
        ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", file.toString());
    checkState(exitCode == 0, "Cannot compile %s", source);
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      var fleet = new TestFleet();
      for (int index = 0; index < variants.size() - 1; index++) {
        fleet.deployVersion(loader.loadClass("Version" + index));
      }
      Class<?> lastVersion = loader.loadClass("Version" + (variants.size() - 1));
      return catchThrowable(() -> fleet.deployVersion(lastVersion));
    }
  }
}

package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.cli.operator.AdminClient;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Point;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Uses the shop page of {@code dev} in headless Chromium. */
@EnabledIfEnvironmentVariable(named = "CHROMEDRIVER_BINARY", matches = ".+")
@Timeout(600)
final class ShopPageIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TEA = "#products [data-sku='shop:tea'] ";
  private static final String COCOA = "#products [data-sku='shop:cocoa'] ";
  private static final String CART_TEA = "#cart [data-sku='shop:tea'] ";
  private static final String CART_COCOA = "#cart [data-sku='shop:cocoa'] ";

  private static final String COCOA_REJECTION =
      "The order is rejected: there was not enough cocoa in stock. Press \"Restock\" to add some."
          + " Its items were returned to the cart.";

  /** Only the page's scoped token opens the cells. */
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "CELLFLEET_LATENCY", "0",
          "CELLFLEET_NO_LOAD_SHEDDING", "true",
          "CELLFLEET_API_TOKEN", "token-that-the-page-does-not-have");

  @TempDir Path directory;

  @AutoClose private DevProcess dev;

  @AutoClose("quit")
  private ChromeDriver browser;

  private DevPorts ports;
  private final List<Process> successors = new ArrayList<>();

  @AfterEach
  void killSuccessors() {
    successors.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void showsLiveStockAndCartAndChecksOutThroughDeploy() throws IOException {
    startShop(2);
    assertThat(dev.readOutput()).contains(ports.getShopUrl().toString());
    clickButton(TEA + ".restock");
    waitForText(TEA + "output", "5");

    int nodeIndex = getSelectedNodeIndex();
    ProcessHandle oldNode = dev.getChild("node-" + nodeIndex);
    ProcessBuilder successor = buildSuccessorCommand(oldNode);
    clickButton(TEA + ".add");
    oldNode.destroy();
    clickButton(TEA + ".add");
    await().atMost(TIMEOUT).until(() -> !oldNode.isAlive());
    successors.add(successor.start());
    clickButton(TEA + ".add");
    waitForText("#cart output", "3");
    await()
        .atMost(TIMEOUT)
        .until(new AdminClient(ports.getAdminUrl(nodeIndex), null, TIMEOUT)::isReady);

    clickButton("#checkout");
    waitForText("#order-status", "The order is confirmed.");
    waitForText(TEA + "output", "2");
    waitForText("#cart", "");
    waitForText("#connection", "Live");

    String aliceWindow = browser.getWindowHandle();
    openWindow("/?user=bob");
    waitForText(TEA + "output", "2");
    clickButton(COCOA + ".add");
    waitForText("#cart output", "1");
    clickButton("#checkout");
    waitForText("#order-status", COCOA_REJECTION);
    clickButton(TEA + ".restock");

    browser.switchTo().window(aliceWindow);
    waitForText(TEA + "output", "7");
    waitForText("#cart", "");
  }

  @Test
  void keepsItemsOfRejectedOrderInCart() throws IOException {
    startShop(1);
    clickButton(TEA + ".restock");
    waitForText(TEA + "output", "5");
    addItem(TEA, CART_TEA, 1);
    addItem(COCOA, CART_COCOA, 1);

    clickButton("#checkout");
    waitForText("#order-status", COCOA_REJECTION);
    waitForText(CART_TEA + "output", "1");
    waitForText(CART_COCOA + "output", "1");

    clickButton(COCOA + ".restock");
    waitForText(COCOA + "output", "5");
    clickButton("#decline");
    clickButton("#checkout");
    waitForText(
        "#order-status",
        "The order is rejected: the payment was declined. Its items were returned to the cart.");
    waitForText(CART_TEA + "output", "1");

    clickButton("#decline");
    clickButton("#checkout");
    waitForText("#order-status", "The order is confirmed.");
    waitForText(TEA + "output", "4");
    waitForText("#cart", "");

    addItem(TEA, CART_TEA, 1);
    waitForText("#order-lines", "cocoa × 1, tea × 1");
    waitForText("#message", "");
  }

  @Test
  void showsOrderAfterReloadDuringCheckout() throws IOException {
    var approval = new CompletableFuture<Void>();
    HttpServer provider = startPaymentProvider(approval);
    try {
      startShop(1, "--app-config=payment-url=http://127.0.0.1:" + provider.getAddress().getPort());
      clickButton(TEA + ".restock");
      waitForText(TEA + "output", "5");
      addItem(TEA, CART_TEA, 1);
      clickButton("#checkout");
      waitForText(TEA + "output", "4");

      browser.navigate().refresh();

      waitForText("#order-status", "The order is placed, and waits for its stock and payment…");
      addItem(COCOA, CART_COCOA, 1);
      assertThat(browser.findElement(By.id("checkout")).isEnabled()).isFalse();
      approval.complete(null);
      waitForText("#order-status", "The order is confirmed.");
      waitForText("#order-lines", "tea × 1");
      assertThat(browser.findElement(By.id("checkout")).isEnabled()).isTrue();
    } finally {
      approval.complete(null);
      provider.stop(/* delay= */ 0);
    }
  }

  @Test
  void keepsTwoWindowsCurrentThroughKillAndPause() throws IOException, InterruptedException {
    startShop(3);
    List<String> windows = List.of(browser.getWindowHandle(), openWindow("/"));
    addTeaAndWaitInWindows(windows, 1);

    ProcessHandle killedNode = dev.getChild("node-" + getSelectedNodeIndex());
    killedNode.destroyForcibly();
    await().atMost(TIMEOUT).until(() -> !killedNode.isAlive());
    addTeaAndWaitInWindows(windows, 2);

    sendSignal("STOP", dev.getChild("node-" + getSelectedNodeIndex()));
    addTeaAndWaitInWindows(windows, 3);
    addTeaAndWaitInWindows(windows.reversed(), 4);
  }

  @Test
  void servesMoreWindowsThanOneNodeHasConnectionsAndReportsItsPause()
      throws IOException, InterruptedException {
    startShop(1);
    List<String> windows = List.of(browser.getWindowHandle(), openWindow("/"), openWindow("/"));
    addTeaAndWaitInWindows(windows, 1);

    browser.switchTo().window(windows.getFirst());
    sendSignal("STOP", dev.getChild("node-0"));
    waitForText("#connection", "Connecting…");
    sendSignal("CONT", dev.getChild("node-0"));
    waitForText("#connection", "Live");
    addTeaAndWaitInWindows(windows.reversed(), 2);
  }

  @Test
  void keepsLayoutAndFocusOnSmallScreenWithUnknownParameter() throws IOException {
    startShop(1);
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 320, "height", 900, "deviceScaleFactor", 1, "mobile", false));
    browser.get(
        "http://localhost:%d/?utm_source=x&user=bob".formatted(ports.getShopUrl().getPort()));
    waitForText("#connection", "Live");
    waitForText("#cart-id", "shop:bob");
    addItem(COCOA, CART_COCOA, 1);
    addItem(TEA, CART_TEA, 1);
    WebElement removeButton = browser.findElement(By.cssSelector(CART_COCOA + ".remove"));
    By nextRow = By.cssSelector(CART_TEA);
    Point nextRowLocation = browser.findElement(nextRow).getLocation();

    removeButton.click();

    waitForText(CART_COCOA + "output", "0");
    assertThat(browser.findElement(nextRow).getLocation()).isEqualTo(nextRowLocation);
    assertThat(browser.switchTo().activeElement()).isEqualTo(removeButton);
    assertThat(
            browser.executeScript(
                "return document.documentElement.scrollWidth - document.documentElement.clientWidth"))
        .isEqualTo(0L);
  }

  private void startShop(int nodeCount, String... extraArguments) throws IOException {
    ports = TestProcesses.findFreePorts(nodeCount);
    Path launcher = Path.of(System.getProperty("cellfleet.launcher"));
    dev = new DevProcess(launcher, directory, ports, ENVIRONMENT, extraArguments);
    browser = startBrowser();
    dev.waitUntilReady();
    browser.get(ports.getShopUrl().toString());
    waitForText("#connection", "Live");
  }

  /** Opens {@code path} of the shop in a new window, switches to it, and returns its handle. */
  private String openWindow(String path) {
    browser.switchTo().newWindow(WindowType.WINDOW).get(ports.getShopUrl() + path);
    waitForText("#connection", "Live");
    return browser.getWindowHandle();
  }

  private int getSelectedNodeIndex() {
    return URI.create(browser.findElement(By.id("node")).getText()).getPort() - ports.basePort();
  }

  private void addItem(String productSelector, String itemSelector, int expectedQuantity) {
    clickButton(productSelector + ".add");
    waitForText(itemSelector + "output", Integer.toString(expectedQuantity));
  }

  /** Adds tea in the current window, and ends in the last of {@code windows}. */
  private void addTeaAndWaitInWindows(List<String> windows, int expectedQuantity) {
    clickButton(TEA + ".add");
    for (String window : windows) {
      browser.switchTo().window(window);
      waitForText(CART_TEA + "output", Integer.toString(expectedQuantity));
      waitForText("#connection", "Live");
    }
  }

  /** The provider approves each charge once {@code approval} is complete. */
  private static HttpServer startPaymentProvider(CompletableFuture<Void> approval)
      throws IOException {
    HttpServer provider =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    provider.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    provider.createContext(
        "/",
        exchange -> {
          try (exchange) {
            approval.join();
            exchange.sendResponseHeaders(200, /* responseLength= */ -1);
          }
        });
    provider.start();
    return provider;
  }

  private static void sendSignal(String name, ProcessHandle process)
      throws IOException, InterruptedException {
    String command = "kill -%s %d".formatted(name, process.pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Returns the command of {@code node} with another application version. */
  private ProcessBuilder buildSuccessorCommand(ProcessHandle node) {
    List<String> arguments = List.of(node.info().arguments().orElseThrow());
    var builder = new ProcessBuilder(System.getProperty("cellfleet.launcher"));
    builder.command().addAll(arguments.subList(arguments.indexOf("node"), arguments.size()));
    builder.command().add("--app-version=next");
    builder.environment().putAll(ENVIRONMENT);
    return builder
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("successor.log").toFile());
  }

  private void clickButton(String selector) {
    browser.findElement(By.cssSelector(selector)).click();
  }

  private void waitForText(String selector, String expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(
                    browser.executeScript(
                        "return document.querySelector(arguments[0])?.textContent", selector))
                .isEqualTo(expected));
  }

  private static ChromeDriver startBrowser() {
    var options =
        new ChromeOptions()
            .addArguments(
                "--headless",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(new File(System.getenv("CHROMEDRIVER_BINARY")))
            .build(),
        options);
  }
}

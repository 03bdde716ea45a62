package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.cli.operator.AdminClient;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Uses the shop page of {@code dev} in headless Chromium, while a deploy replaces a node. */
@EnabledIfEnvironmentVariable(named = "CHROMEDRIVER_BINARY", matches = ".+")
@Timeout(600)
final class ShopPageIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TEA = "#products [data-sku='shop:tea'] ";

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

  private final DevPorts ports = TestProcesses.findFreePorts(2);
  private final List<Process> successors = new ArrayList<>();

  @AfterEach
  void killSuccessors() {
    successors.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void showsLiveStockAndCartAndChecksOutThroughDeploy() throws IOException {
    dev =
        new DevProcess(
            Path.of(System.getProperty("cellfleet.launcher")), directory, ports, ENVIRONMENT);
    browser = startBrowser();
    dev.waitUntilReady();
    assertThat(dev.readOutput()).contains(ports.getShopUrl().toString());
    browser.get(ports.getShopUrl().toString());
    waitForText("#connection", "Live");
    clickButton(TEA + ".restock");
    waitForText(TEA + "output", "5");

    // The page sends each command to node-0 first, and has the stream of the tea there.
    ProcessHandle oldNode = dev.getChild("node-0");
    ProcessBuilder successor = buildSuccessorCommand(oldNode);
    clickButton(TEA + ".add");
    oldNode.destroy();
    clickButton(TEA + ".add");
    await().atMost(TIMEOUT).until(() -> !oldNode.isAlive());
    successors.add(successor.start());
    clickButton(TEA + ".add");
    waitForText("#cart output", "3");
    await().atMost(TIMEOUT).until(new AdminClient(ports.getAdminUrl(0), null, TIMEOUT)::isReady);

    clickButton("#checkout");
    waitForText("#message", "The order is confirmed.");
    waitForText(TEA + "output", "2");
    waitForText("#cart", "");
    waitForText("#connection", "Live");

    String aliceWindow = browser.getWindowHandle();
    browser.switchTo().newWindow(WindowType.WINDOW).get(ports.getShopUrl() + "/?user=bob");
    waitForText(TEA + "output", "2");
    clickButton("#products [data-sku='shop:cocoa'] .add");
    waitForText("#cart output", "1");
    clickButton("#checkout");
    waitForText("#message", "The order is rejected: insufficient_stock");
    clickButton(TEA + ".restock");

    browser.switchTo().window(aliceWindow);
    waitForText(TEA + "output", "7");
    waitForText("#cart", "");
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
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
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

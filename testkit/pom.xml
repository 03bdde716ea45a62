<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.cellfleet</groupId>
    <artifactId>cellfleet-parent</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>cellfleet-testkit</artifactId>
  <description>Runs cells in a unit test, with a controllable clock.</description>

  <dependencies>
    <dependency>
      <groupId>io.cellfleet</groupId>
      <artifactId>cellfleet-executor</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cellfleet</groupId>
      <artifactId>cellfleet-examples</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

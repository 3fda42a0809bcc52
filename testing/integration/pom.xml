<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.muster</groupId>
    <artifactId>muster-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>muster-integration</artifactId>
  <description>Tests that run the built jars as real processes.</description>
  <properties>
    <jar.skipIfEmpty>true</jar.skipIfEmpty>
  </properties>
  <dependencies>
    <dependency><groupId>io.muster</groupId><artifactId>muster-tools</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.muster</groupId><artifactId>muster-distribution</artifactId><version>${project.version}</version><type>pom</type></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <classesDirectory>${project.basedir}/../../cli/target/muster.jar</classesDirectory>
          <!-- The longest class, faults.FaultsIT, goes first, so that the forks end at about the same time. -->
          <runOrder>reversealphabetical</runOrder>
          <systemPropertyVariables>
            <junit.jupiter.extensions.autodetection.enabled>true</junit.jupiter.extensions.autodetection.enabled>
          </systemPropertyVariables>
          <environmentVariables>
            <MUSTER_JAVA_OPTS>-XX:TieredStopAtLevel=1 -Xms64m -Xmx2g</MUSTER_JAVA_OPTS>
          </environmentVariables>
        </configuration>
        <executions>
          <execution><goals><goal>integration-test</goal><goal>verify</goal></goals></execution>
        </executions>
      </plugin>
    </plugins>
  </build>
  <!-- A test class keeps one or two cores busy on average, so one runs for every two. -->
  <profiles>
    <profile>
      <id>a-process-for-each-class</id>
      <activation><jdk>[25,)</jdk></activation>
      <properties><it.forks>0.5C</it.forks></properties>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-failsafe-plugin</artifactId>
            <configuration><forkCount>${it.forks}</forkCount><reuseForks>false</reuseForks></configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <profile>
      <!-- To share classes out among processes Maven must load them, which it cannot do on an older JDK. -->
      <id>a-thread-for-each-class</id>
      <activation><jdk>(,25)</jdk></activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-failsafe-plugin</artifactId>
            <configuration>
              <properties>
                <configurationParameters>
                  junit.jupiter.execution.parallel.enabled=true
                  junit.jupiter.execution.parallel.mode.classes.default=concurrent
                  junit.jupiter.execution.parallel.config.dynamic.factor=0.5
                  junit.jupiter.execution.parallel.config.dynamic.max-pool-size-factor=1
                </configurationParameters>
              </properties>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>kestrel-tools</artifactId>
  <description>The commands that need the test kit, and the distribution.</description>

  <properties>
    <!-- bin/kestrel selects "dir", which skips the compression. -->
    <distribution.format>tar.gz</distribution.format>
    <!-- One test JVM per ten cores, and at least one. -->
    <forkCount>0.1C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <!-- The demo sends these messages. -->
        <directory>../examples/iso20022</directory>
        <targetPath>io/kestrel/tools/local</targetPath>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <id>repack-libraries</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <!-- Each process would verify signed jars anew, and no AOT cache can hold them. -->
                <macrodef name="copy-unsigned">
                  <attribute name="artifact"/>
                  <attribute name="to"/>
                  <sequential>
                    <zip destfile="${project.build.directory}/repacked/@{to}" compress="false">
                      <zipfileset src="${@{artifact}}"
                          excludes="META-INF/MANIFEST.MF,META-INF/*.SF,META-INF/*.DSA,META-INF/*.RSA"/>
                    </zip>
                  </sequential>
                </macrodef>
                <copy-unsigned artifact="org.bouncycastle:bcprov-jdk18on:jar" to="bcprov-jdk18on.jar"/>
                <copy-unsigned to="AmazonCorrettoCryptoProvider.jar"
                    artifact="software.amazon.cryptools:AmazonCorrettoCryptoProvider:jar:${accp.classifier}"/>
                <!-- An AOT cache cannot hold the Java 5 classes of picocli. -->
                <exec executable="${project.basedir}/../bin/find-jdk" outputproperty="jdk.home" failonerror="true"/>
                <exec executable="${jdk.home}/bin/java" failonerror="true">
                  <arg value="-XX:TieredStopAtLevel=1"/>
                  <arg file="src/assembly/UpgradeClassFiles.java"/>
                  <arg value="${info.picocli:picocli:jar}"/>
                  <arg file="${project.build.directory}/repacked/picocli.jar"/>
                </exec>
              </target>
            </configuration>
          </execution>
          <execution>
            <!--
              Otherwise each process extracts its own copies, which share no memory and no cache
              line with those of other processes. A killed process also leaves them behind.
            -->
            <id>unpack-native-libraries</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <unzip dest="${project.build.directory}/native">
                  <restrict>
                    <path refid="maven.runtime.classpath"/>
                    <name regex="rocksdbjni|zstd-jni|AmazonCorretto|netty-.*native.*"/>
                  </restrict>
                  <patternset>
                    <include name="librocksdbjni-${rocksdb.platform}.*"/>
                    <include name="${zstd.platform}/libzstd-jni-*"/>
                    <include name="**/libamazonCorrettoCryptoProvider.*"/>
                    <include name="META-INF/native/libnetty_*.so"/>
                  </patternset>
                  <flattenmapper/>
                </unzip>
              </target>
            </configuration>
          </execution>
          <execution>
            <id>package-sdk</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <skip>${quick}</skip>
              <target>
                <ant antfile="src/assembly/sdk.xml" inheritRefs="true"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <configuration>
          <finalName>kestrel-${project.version}</finalName>
          <outputDirectory>${project.basedir}/../cli/target</outputDirectory>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
          <tarLongFileMode>posix</tarLongFileMode>
          <formats>
            <format>${distribution.format}</format>
          </formats>
          <descriptors>
            <descriptor>src/assembly/distribution.xml</descriptor>
          </descriptors>
        </configuration>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

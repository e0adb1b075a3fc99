<?xml version="1.0" encoding="UTF-8"?>
<!-- Writes the SDK as a Maven repository, with its Javadoc. -->
<project name="sdk" default="package-sdk">
  <property name="sdk" location="${project.build.directory}/sdk"/>
  <property name="group" location="${sdk}/maven/io/kestrel"/>

  <macrodef name="copy-module">
    <attribute name="name"/>
    <attribute name="file" default="kestrel-@{name}-${project.version}"/>
    <sequential>
      <copy file="../@{name}/pom.xml" tofile="${group}/kestrel-@{name}/${project.version}/@{file}.pom"/>
      <copy file="../@{name}/target/@{file}.jar" todir="${group}/kestrel-@{name}/${project.version}"/>
    </sequential>
  </macrodef>

  <target name="package-sdk">
    <delete dir="${sdk}"/>
    <copy file="../pom.xml" tofile="${group}/kestrel/${project.version}/kestrel-${project.version}.pom"/>
    <copy-module name="protocol"/>
    <copy-module name="client"/>
    <exec executable="${basedir}/../bin/find-jdk" outputproperty="jdk.home" failonerror="true"/>
    <javadoc executable="${jdk.home}/bin/javadoc" destdir="${sdk}/javadoc" access="public"
        classpathref="maven.compile.classpath" additionalparam="-quiet -Xdoclint:none" failonerror="true">
      <packageset dir="../client/src/main/java" includes="io/kestrel/client,io/kestrel/client/admin,io/kestrel/client/pkcs11"/>
      <packageset dir="../protocol/src/main/java"/>
    </javadoc>
    <zip basedir="${sdk}/javadoc"
        destfile="${group}/kestrel-client/${project.version}/kestrel-client-${project.version}-javadoc.jar"/>
    <checksum algorithm="SHA-1" fileext=".sha1">
      <fileset dir="${group}"/>
    </checksum>
  </target>
</project>

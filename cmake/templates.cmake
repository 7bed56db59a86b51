# For tests/trained/test_jinja.py, which compares thousands of templates with Jinja's own.
add_executable(render_templates tests/trained/render_templates.cc)
target_link_libraries(render_templates moehub_text)
